# One supervisor for background loops

**Problem.** Five loops each caught `FedRouterError` and `OSError`, with their own logging. Any other error ended the thread, and `/readyz` stayed at 200.

| Option | Why not, or why |
|---|---|
| Fail `/readyz`, or end the process, when a thread dies | One error of the store would take all gateways out at once, although they can answer from their logs |
| Restart the thread | The same effect with more state, and a step after the failing one would never run |
| **Catch every exception around each step, and repeat** | Each step was already safe to repeat |

`StepSupervisor` does that for the follower of the coordinator, the five loops of the firm store, the usage recorder, its migration and the client's delivery of erasures. It logs the first
error of each type in a series, and the series' end. An unexpected error is logged by type and location only, because its message can quote a query.
