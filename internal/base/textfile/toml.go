package textfile

import (
	"bytes"
	"cmp"
	"encoding"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/unicode/runenames"
)

var (
	// typeErrorPattern matches the decoder's messages that name Go types.
	typeErrorPattern = regexp.MustCompile(`cannot (decode TOML|store |be stored in)`)
	// unquotedPattern matches a line that assigns a bare word or number, such as "size = 500 GB".
	unquotedPattern = regexp.MustCompile(`^\s*(\w+)\s*=[ \t]*\w`)
	// bytePattern matches how the decoder names the first byte of a character that is not ASCII.
	bytePattern = regexp.MustCompile(`U\+00[C-F][0-9A-F]( '.')?`)
)

// TOMLError is an error in a TOML file.
type TOMLError struct {
	// Line counts from 1.
	Line  int
	Cause error
}

func (e *TOMLError) Error() string { return fmt.Sprintf("line %d: %v", e.Line, e.Cause) }

// DecodeTOML decodes text into the struct at target, and refuses unknown and repeated keys. An error
// that has a position is a *TOMLError, in the terms of the file rather than those of Go.
func DecodeTOML(text []byte, target any) error {
	err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(target)
	if err == nil {
		var document any
		err = toml.Unmarshal(text, &document)
		return cmp.Or(err, checkLetterCase(document))
	}
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return &TOMLError{line, fmt.Errorf("unknown key %q", strings.Join(unknown.Errors[0].Key(), "."))}
	}
	located, ok := errors.AsType[*toml.DecodeError](err)
	if !ok {
		return err
	}
	line, column := located.Position()
	message := strings.TrimPrefix(located.Error(), "toml: ")
	key, isWrongForm := located.Key(), typeErrorPattern.MatchString(message)
	if unquotedKey := findUnquotedText(text, line, reflect.TypeOf(target)); unquotedKey != nil && len(key) <= 1 {
		key, isWrongForm = unquotedKey, true
	}
	if name, fieldType := findField(reflect.TypeOf(target), key); name != "" && isWrongForm {
		message = fmt.Sprintf("%s has the wrong form, expected %s", name, describeForm(fieldType))
	} else if character := findCharacter(text, line, column); character >= utf8.RuneSelf {
		message = bytePattern.ReplaceAllLiteralString(message, fmt.Sprintf("%U (%s)", character, strings.ToLower(runenames.Name(character))))
	}
	return &TOMLError{line, errors.New(message)}
}

// checkLetterCase refuses a table with two spellings of one key. The decoder matches both, and keeps only the last.
func checkLetterCase(value any) error {
	children, _ := value.([]any)
	if table, isTable := value.(map[string]any); isTable {
		keys := slices.Sorted(maps.Keys(table))
		for index, key := range keys {
			if earlier := slices.IndexFunc(keys[:index], func(other string) bool { return strings.EqualFold(key, other) }); earlier >= 0 {
				return fmt.Errorf("the keys %q and %q differ only in letter case; write %q", keys[earlier], key, strings.ToLower(key))
			}
			children = append(children, table[key])
		}
	}
	for _, child := range children {
		if err := checkLetterCase(child); err != nil {
			return err
		}
	}
	return nil
}

// findUnquotedText returns the key of a line that assigns a value without quotes to a text field of target, or nil.
func findUnquotedText(text []byte, line int, target reflect.Type) toml.Key {
	lines := strings.Split(string(text), "\n")
	if match := unquotedPattern.FindStringSubmatch(lines[min(line, len(lines))-1]); match != nil {
		if name, fieldType := findField(target, match[1:]); name != "" && fieldType.Kind() == reflect.String {
			return match[1:]
		}
	}
	return nil
}

// findCharacter counts lines and byte columns from 1. It returns utf8.RuneError if no character begins there.
func findCharacter(text []byte, line, column int) rune {
	lines := bytes.Split(text, []byte("\n"))
	if line > len(lines) || column > len(lines[line-1]) {
		return utf8.RuneError
	}
	character, _ := utf8.DecodeRune(lines[line-1][column-1:])
	return character
}

// findField returns the longest prefix of key that names a field of parent, and that field's type.
func findField(parent reflect.Type, key toml.Key) (name string, fieldType reflect.Type) {
	for parent.Kind() == reflect.Pointer || parent.Kind() == reflect.Slice {
		parent = parent.Elem()
	}
	if len(key) == 0 || parent.Kind() != reflect.Struct {
		return "", nil
	}
	for _, field := range reflect.VisibleFields(parent) {
		if tag, _, _ := strings.Cut(field.Tag.Get("toml"), ","); strings.EqualFold(tag, key[0]) {
			if childName, childType := findField(field.Type, key[1:]); childName != "" {
				return tag + "." + childName, childType
			}
			return tag, field.Type
		}
	}
	return "", nil
}

// describeForm says how a value of valueType is written.
func describeForm(valueType reflect.Type) string {
	switch zero := reflect.Zero(valueType); {
	case valueType.Kind() == reflect.Pointer:
		return describeForm(valueType.Elem())
	case valueType.Kind() == reflect.String || reflect.PointerTo(valueType).Implements(reflect.TypeFor[encoding.TextUnmarshaler]()):
		return "a text in quotes"
	case valueType.Kind() == reflect.Bool:
		return "true or false, without quotes"
	case zero.CanInt():
		return "a whole number without quotes"
	case zero.CanUint():
		return "a whole number without a sign or quotes"
	case zero.CanFloat():
		return "a number without quotes"
	case valueType.Kind() != reflect.Slice:
		return "a table, under a [header]"
	case valueType.Elem().Kind() == reflect.String:
		return "a list of texts in brackets, such as ['first', 'second']"
	case strings.HasPrefix(describeForm(valueType.Elem()), "a table"):
		return "tables, each under a [[header]]"
	default:
		return "a list in brackets, each element " + describeForm(valueType.Elem())
	}
}
