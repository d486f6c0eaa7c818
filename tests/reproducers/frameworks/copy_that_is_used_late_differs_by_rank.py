#!/usr/bin/env python3
"""No fault. With a seed for each rank, a copy of the prepared model is another on each rank. The
loss uses it only from the second epoch, so no check refuses it. The control seeds all ranks alike.
"""

from _job import CONTROL, ROLE, Job, digest, report, verdict

if ROLE:
    import copy

    import _toy
    import torch
    from accelerate.utils import set_seed
    from torch.nn.functional import cross_entropy, mse_loss

    accelerator = _toy.accelerator()
    set_seed(0, device_specific=not CONTROL)
    model = _toy.net()
    model, optimizer, train = accelerator.prepare(
        model, torch.optim.SGD(model.parameters(), 0.1), _toy.loader(48, 1)
    )
    reference = copy.deepcopy(accelerator.unwrap_model(model)).requires_grad_(False)
    for epoch in accelerator.epochs(3, train):
        for x, y in train:
            logits = model(x)
            drift = mse_loss(logits, reference(x)) if epoch else 0
            accelerator.backward(cross_entropy(logits, y) + 2 * drift)
            optimizer.step(), optimizer.zero_grad()
    report(
        weights=torch.nn.utils.parameters_to_vector(model.parameters()).tolist(),
        reference=digest(reference.state_dict()),
    )
    accelerator.end_training()
else:
    due, job = Job("gloo").must_work().last("weights"), Job()
    if job.was_refused:
        verdict(False, "refused")
    gap = max(abs(a - b) for a, b in zip(due, job.must_work().last("weights"), strict=False))
    verdict(
        gap > 1e-5,
        f"exit 0, the ranks' references are {job.all('reference', None)}, and the weights are up "
        f"to {gap:.2g} from Gloo's; due one reference, and Gloo's weights",
    )
