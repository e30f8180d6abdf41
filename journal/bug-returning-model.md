# A model that was retired and added again regained its old quality and cost

**Found by** an independent tester (a model), on real processes.

**Symptom.** A model lost 0.25 in quality, and the table followed. After `model retire` and `model add`, the next table
overrated it by 0.21 (regret 0.052 against 0.0007).

**Cause.** Changes show against the previous table's predictions, and that table had none for the model. The retirement also
dropped its `model_changes`, by which clients keep old periods apart. The fit pooled all periods. A sequential table did
the same with any model that it took from the fit.

**Fix.** The header keeps a retired model's detected changes, and the reports leave them out. A model without estimates that
arrives with several periods gets its predictions from a first fit. A model that a sequential table takes from the fit is
compared with its earlier periods. The original case now has an error of 0.01 and a regret of 0.0007. It also holds for
costs, and after six rounds of retirement.

**Cost.** That round fits twice. Release 0.3.0 has already dropped the changes of the models that it retired. They are detected
again, but dated exactly only within a firm's latest six periods. The regret before and after is in [bug-carried-estimates-replaced.md](bug-carried-estimates-replaced.md#regret).

**Tests.** In `tests/unit/policy/test_learning.py`: `test_model_that_is_added_again_keeps_its_changes` and
`test_sequential_table_follows_a_change_of_an_added_model`.
