# test-103: a test sent commands to a compute node that had just started

**Found by** a reading of the history, by a model. 27e2b9a7 made `test_compute_node_serves_every_command_while_a_storage_node_is_down` wait until its compute nodes are alive.
The failure's output was not kept, so both states before that were forced, with one of three storage nodes down.

| The client's only node | Forced by | Result |
|---|---|---|
| Does not listen yet | Its port refuses connections. | `submit` exits with 3. [The manual](../../docs/cli.md) allows that after 1 s, which a start on a busy host can exceed. |
| Listens, but has not joined | The other storage nodes are paused. | `status` gets "has not joined", and never an unknown run. `list`, `fetch` and `run` wait, and succeed after the pause with the expected bytes. |

**The product was right** in both.

**Test.** `test_commands_wait_for_a_compute_node_that_has_not_joined`.
