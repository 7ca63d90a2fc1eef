# Equal numbers were two distinct values

**Found by** the tester of leads in the core, a model.

**How it showed.** `1e200` and `10e199` sealed as two values and two rows, as did `0` and `0e300`.

**Cause.** `Labels.spell` stripped trailing zeros only from short numbers, since the library's way is slow for long ones.

**Fix.** It always strips them, from a long number by one rounding, and then chooses the spelling. Numbers that were spelled out before are spelled the same.

**Test.** `MetersTest.equalNumbersAreOneValueHoweverLong`.
