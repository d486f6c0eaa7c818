#!/usr/bin/env python
"""A callback's stage sets a loss that is no module of the model, so no heal carries the setting."""

import os
import runpy
from pathlib import Path

os.environ["FRAMEWORK"] = "trainer"
runpy.run_path(Path(__file__).with_name("replacement_gets_a_callbacks_stage_without_its_effect.py"))
