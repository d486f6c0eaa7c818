"""A tiny Accelerate script's set-up and training step."""

import _toy
import torch


def prepare(accelerator, *loaders):
    torch.manual_seed(0)
    model = _toy.net()
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    model, optimizer, *loaders = accelerator.prepare(model, optimizer, *loaders)

    def train(x, y):
        accelerator.backward(torch.nn.functional.cross_entropy(model(x), y))
        optimizer.step()
        optimizer.zero_grad()

    return model, train, *loaders
