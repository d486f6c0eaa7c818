# After a kill, a second schedule wiped the first one's gradients

**Found by** an independent check of the connectors.

**How it showed.** A body ran two schedules over one FSDP2 stage, and the weights ended 0.027 off.

**Cause.** PyTorch drops FSDP2's gradients after an exchange of shapes, which we repeat after a view change.

**Fix.** They are set aside for the exchange, and put back.

**Test.** The reproducer.

**Cost.** Iteration 0 now keeps the first schedule's gradients too, which plain PyTorch loses.
