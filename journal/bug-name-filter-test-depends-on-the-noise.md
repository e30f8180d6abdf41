# The upgrade test of the name filter depended on one draw of its noise

**Found by** CI.

**How it showed.** After a change of the word list, one name scored 19.3 in the difference of two uploads, against 15.4 in the old upload alone.

**Cause.** The members' vectors seed the noise. The new means of both commits differ by just that noise, and eight further draws gave the name 13.0 to 17.2. The noise is [chosen](name-filter-upgrade.md) to return a name to about its old level, not below it.

**Fix.** The stronger name must stay below its old score, and the weaker one within 5 of its own.

**Cost.** That bound is looser. A mean over several draws would be as strict, but needs an upgrade of the ledger for each.

**Test.** `test_federation_of_release_0_3_4_continues_with_the_filter`.
