"""Exhaustive model of reserved versions as built: 3 commands, two committees of 3 voters, one handover.

Voters learn any signed chain with a higher version, and the handover carries no reservation.
A voter of the old committee stops counting once it has consented, because its reply names the new one.
Invariant: the signed chain with the highest version extends every confirmed chain.
Restores, key rotations, registries and lying voters are not modeled.
"""
from collections import deque

COMMAND_COUNT, QUORUM = 3, 2


def get_version(chain):
    return chain[-1] if chain else 0


def replace_item(items, index, value):
    return items[:index] + (value,) + items[index + 1:]


def list_successors(state, variant):
    # voter: (is_active, reserved_version, chain)
    # command: (committee, version, granting voters, chain, confirming voters)
    committees, commands, (consent_count, carried_chain) = state
    handover = state[2]

    def set_voter(committee, index, voter):
        return replace_item(committees, committee, replace_item(committees[committee], index, voter))

    used_versions = {command[1] for command in commands}
    versions = set(range(1, COMMAND_COUNT + 1)) - used_versions
    for version in sorted(versions) if variant == "wrong_clocks" else sorted(versions)[:1]:
        for committee in range(2 if consent_count == QUORUM else 1):
            yield committees, commands + ((committee, version, 0, (), frozenset()),), handover
    for command_index, (own_committee, version, grant_count, chain, confirming) in enumerate(commands):
        for committee, index in ((committee, index) for committee in range(2) for index in range(3)):
            is_active, reserved, own_chain = committees[committee][index]
            if grant_count < QUORUM:
                if is_active and committee == own_committee and version > max(reserved, get_version(own_chain)):
                    next_chain = max(chain, own_chain, key=get_version) + ((version,) if grant_count + 1 == QUORUM else ())
                    command = (committee, version, grant_count + 1, next_chain, confirming)
                    yield set_voter(committee, index, (True, version, own_chain)), replace_item(commands, command_index, command), handover
            elif is_active and version > get_version(own_chain):
                is_counted = (version >= reserved or variant == "counts_preempted_voters") and (
                    committee == own_committee or variant == "confirms_at_a_later_committee")
                command = (own_committee, version, grant_count, chain, confirming | {(committee, index)} if is_counted else confirming)
                yield set_voter(committee, index, (True, reserved, chain)), replace_item(commands, command_index, command), handover
    committee = int(consent_count == QUORUM)
    for index, (is_active, _, own_chain) in enumerate(committees[committee]):
        if committee == 0 and is_active and (consent_count == 0 or own_chain == carried_chain):
            yield set_voter(0, index, (False, 0, ())), commands, (consent_count + 1, own_chain)
        elif committee == 1 and not is_active:
            yield set_voter(1, index, (True, 0, carried_chain)), commands, handover


def is_confirmed(command):
    return any(sum(voter[0] == committee for voter in command[4]) >= QUORUM for committee in range(2))


def is_safe(state):
    signed = [command for command in state[1] if command[2] == QUORUM]
    selected = max((command[3] for command in signed), key=get_version, default=())
    return all(selected[:len(command[3])] == command[3] for command in signed if is_confirmed(command))


def search_states(variant):
    initial = ((((True, 0, ()),) * 3, ((False, 0, ()),) * 3), (), (0, ()))
    visited, queue = {initial}, deque([initial])
    while queue:
        for state in list_successors(queue.popleft(), variant):
            if state not in visited:
                if not is_safe(state):
                    return f"UNSAFE after {len(visited)} states: {state[1]}"
                visited.add(state)
                queue.append(state)
    return f"safe in all {len(visited)} states"


for name in "counts_preempted_voters", "confirms_at_a_later_committee", "wrong_clocks", "built":
    print(name, search_states(name), flush=True)
