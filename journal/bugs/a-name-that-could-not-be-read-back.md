# A meter's name that control could not read back

**How it showed.** `POST /v1/commands` with `"expect_diff": ["a\ud83d=-20%..0%"]`, a name cut inside an emoji, ended two of three nodes with
"not a valid ControlEntry: Broken surrogate pair in field name". The entry was committed, so `up` could not start them again.

**Cause.** Bounds are a map by meter, so a text that arrived as a JSON value is stored as a field's name. Jackson writes any name, but reads none
with half of a surrogate pair, or of over 50,000 characters.

**Fix.** Bounds need a name that a meter can have. A setting's key must be whole text too, since a body in UTF-16 goes to a parser that lets
half a pair through; that was not tried on a cluster. Control's other keys are names of versions, tokens and known nodes.

**Test.** `CommandCheckTest`, which failed before.

**How it was found.** A throwaway program made random values of 235 records of `core` and `protocol`, and read their JSON back. Names of fields were the only
failure that a user can cause. It could not make records that hold bytes or `Widths`.

**Since.** The leader [reads each decision back](BK45-decision-that-cannot-be-read-back.md) before it proposes it.
