# Ctrl-C in `backward()`

DDP waits for its buckets' futures in C++. Python runs a signal's handler only in the main thread and between bytecodes, so Ctrl-C did
nothing there, and torchrun needed 30 s and a SIGKILL. The library's own waits had always checked for signals, but under PyTorch they
run in worker threads.

| option | why not |
|---|---|
| Queue an autograd callback that waits in Python before DDP does. | On a GPU that callback runs in autograd's thread. And it would also wait for futures that the user means to outlast `backward()`. |
| `signal.set_wakeup_fd`. | There is one such descriptor, which asyncio wants too, and only the main thread may set it. |
| Replace Python's handler. | It would not run either. |

So a C handler counts the signal and passes it on to Python's. A worker thread polls the count while a future is pending or another
thread waits, and fails those operations. PyTorch returns, and Python raises `KeyboardInterrupt`.

We can't run the program's own handler to see whether it would raise. Many only note the signal, to save a checkpoint after the step.
So with such a handler the first Ctrl-C is left alone, and the second ends the wait.
