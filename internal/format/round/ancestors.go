package round

import "iter"

// IterateAncestors yields the header of last, and then each parent down to round first, which is 1 or more.
// read returns the header with an ID. Its first error ends the sequence, as the last element.
func IterateAncestors(last ID, first Number, read func(ID) (*Header, error)) iter.Seq2[*Header, error] {
	return func(yield func(*Header, error) bool) {
		for id := last; id.Number >= first; {
			header, err := read(id)
			if !yield(header, err) || err != nil {
				return
			}
			id = header.GetParentID()
		}
	}
}
