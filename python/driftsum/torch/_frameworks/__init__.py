"""What the adapters for the Hugging Face Trainer, Accelerate and Lightning have in common."""
