"""Each option of the two trainers does what it does without the adapter, or is refused.

A new version of a framework that has one more fails here, until that is in one of these tables.
"""

import functools

import pytest
import scripts
import torch  # noqa: F401
from adapters import script, warm_frameworks  # noqa: F401

run = functools.partial(scripts.run, ranks=3)
KILLS = {
    "lightning": [(1, "gradients 1"), (0, "batch end 2")],
    "trainer": [(1, "pre_optimizer_step 1"), (0, "step_end 2")],
}
# What the tests' scripts set in every run.
ALWAYS = {
    "lightning": "strategy accelerator devices callbacks plugins logger log_every_n_steps "
    "accumulate_grad_batches gradient_clip_val max_epochs",
    "trainer": "output_dir per_device_train_batch_size per_device_eval_batch_size learning_rate "
    "gradient_accumulation_steps max_grad_norm eval_strategy eval_steps save_steps logging_steps "
    "use_cpu dataloader_pin_memory remove_unused_columns",
}
# Options that can't hide each other share a run.
SAME = {
    "lightning": [
        {"max_steps": 5, "limit_train_batches": 3, "limit_val_batches": 2, "limit_test_batches": 1},
        {"max_epochs": 9, "min_epochs": 7, "gradient_clip_algorithm": "value", "benchmark": False},
        {"max_time": {"seconds": 0}, "min_steps": 5, "num_sanity_val_steps": -1},
        {"overfit_batches": 3, "inference_mode": False, "deterministic": True},
        {"val_check_interval": 4, "check_val_every_n_epoch": None, "accumulate_grad_batches": 1},
        {"check_val_every_n_epoch": 2, "max_epochs": 4, "reload_dataloaders_every_n_epochs": 1},
        {"precision": "64-true", "detect_anomaly": True, "profiler": "simple"},
        {"enable_progress_bar": False, "enable_model_summary": False, "default_root_dir": "root"},
        {"use_distributed_sampler": False, "enable_autolog_hparams": False},
        {"fast_dev_run": 5},
        {"barebones": True},
        {"enable_checkpointing": False, "limit_predict_batches": 1},
        {"callbacks": "GradientAccumulationScheduler", "accumulate_grad_batches": 1},
        {"callbacks": "LearningRateMonitor"},
        {"callbacks": "EMAWeightAveraging"},
        {"callbacks": "ThroughputMonitor"},
        {"callbacks": "DeviceStatsMonitor"},
        {"callbacks": "OnExceptionCheckpoint"},
    ],
    "trainer": [
        {"max_steps": 5, "warmup_steps": 2, "weight_decay": 0.1, "label_smoothing_factor": 0.1},
        {"num_train_epochs": 1.5, "average_tokens_across_devices": False, "data_seed": 3},
        {"seed": 5, "dataloader_drop_last": True, "per_device_train_batch_size": 3},
        {"lr_scheduler_type": "cosine_with_min_lr", "lr_scheduler_kwargs": {"min_lr": 0.01}},
        {"lr_scheduler_type": "greedy", "metric_for_best_model": "loss"},
        {"logging_first_step": True, "logging_nan_inf_filter": False},
        {"optim": "adamw_torch", "adam_beta1": 0.5, "adam_beta2": 0.9, "adam_epsilon": 0.01},
        {"gradient_checkpointing": True, "ddp_bucket_cap_mb": 1, "ddp_broadcast_buffers": False},
        {"activation_checkpointing": True, "ddp_find_unused_parameters": True},
        {"eval_on_start": True, "eval_delay": 3, "eval_accumulation_steps": 1},
        {"prediction_loss_only": True, "include_num_input_tokens_seen": "all"},
        {"eval_do_concat_batches": False, "include_for_metrics": ["inputs", "loss"]},
        {"eval_use_gather_object": True, "eval_do_concat_batches": False, "eval_steps": 6},
        {"batch_eval_metrics": True},
        {"bf16_full_eval": True, "skip_memory_metrics": True, "torch_empty_cache_steps": 2},
        {"logging_strategy": "epoch", "eval_strategy": "epoch", "save_strategy": "epoch"},
        {"save_strategy": "best", "metric_for_best_model": "hits", "greater_is_better": True},
        {"load_best_model_at_end": True, "save_total_limit": 1, "save_only_model": True},
        {"dataloader_num_workers": 1, "dataloader_persistent_workers": True},
        {"train_sampling_strategy": "sequential", "full_determinism": True, "use_cache": True},
        {"train_sampling_strategy": "batch_rebalance"},
        {"accelerator_config": {"split_batches": True}, "per_device_train_batch_size": 6},
        {"accelerator_config": {"gradient_accumulation_kwargs": {"sync_each_batch": True}}},
        {"ddp_backend": "gloo", "ddp_timeout": 100},
        {"debug": "underflow_overflow"},
    ],
}
# The framework draws other numbers, reads in another order, or has rounding errors amplified.
DRAWN = {
    "lightning": [{"precision": "bf16-mixed", "callbacks": "WeightAveraging"}],
    "trainer": [
        {"neftune_noise_alpha": 5, "train_sampling_strategy": "group_by_length", "bf16": True},
        {
            "dataloader_num_workers": 2,
            "dataloader_in_order": False,
            "dataloader_prefetch_factor": 3,
        },
        {"accelerator_config": {"use_seedable_sampler": False}, "optim": "adafactor"},
        {"accelerator_config": {"even_batches": False}},
    ],
}
REFUSED = {
    "lightning": [
        {"reload_dataloaders_every_n_epochs": 2},
        {"callbacks": "BackboneFinetuning"},
        {"callbacks": "LearningRateFinder"},
        {"callbacks": "ModelPruning"},
        {"callbacks": "SpikeDetection"},
        {"callbacks": "StochasticWeightAveraging"},
    ],
    "trainer": [
        {"auto_find_batch_size": True},
        {"ddp_static_graph": True},
        {"enable_jit_checkpoint": True},
        {"save_on_each_node": True},
        {"accelerator_config": {"dispatch_batches": True}},
    ],
}
NOT_RUN = {
    "lightning": {
        "other tests have them": "EarlyStopping ModelCheckpoint Timer BaseFinetuning",
        "they print": "ModelSummary RichModelSummary ProgressBar RichProgressBar TQDMProgressBar",
        "made of the script's own hooks": "Callback Checkpoint LambdaCallback BasePredictionWriter",
        "the launcher decides": "num_nodes",
        "Lightning refuses it with any DDP": "BatchSizeFinder",
        "a GPU or a server is needed": "sync_batchnorm model_registry",
    },
    "trainer": {
        "other tests have them": "ignore_data_skip restore_callback_states_from_checkpoint",
        "they print": "log_on_each_node log_level log_level_replica disable_tqdm",
        "only the script reads them": "do_train do_eval do_predict resume_from_checkpoint",
        "the launcher decides": "local_rank",
        "they only build the model, the optimizer or a batch": "optim_args optim_target_modules "
        "activation_checkpointing_kwargs gradient_checkpointing_kwargs label_names "
        "length_column_name dataloader_multiprocessing_context",
        "a GPU or a compiler is needed": "fp16 fp16_full_eval tf32 torch_compile "
        "torch_compile_backend torch_compile_mode use_liger_kernel liger_kernel_config",
        "sharding, which is refused, needs a GPU": "fsdp fsdp_config deepspeed parallelism_config",
        "a server is needed": "report_to run_name project trackio_space_id trackio_bucket_id "
        "trackio_static_space_id push_to_hub hub_token hub_private_repo hub_model_id hub_strategy "
        "hub_always_push hub_revision",
    },
}


def cases(table):
    return [pytest.param(name, it, id=f"{name} {it}") for name in table for it in table[name]]


def close(result):
    if isinstance(result, dict):
        return {name: close(it) for name, it in result.items() if name != "weights"}
    if isinstance(result, list):
        return list(map(close, result))
    return pytest.approx(result, rel=1e-4, abs=1e-5) if isinstance(result, float) else result


def with_kills(launch, folder, framework, options):
    trains = script("options_script", framework=framework, **options)
    outcome = scripts.assert_same_with_kills(launch, folder, trains, KILLS[framework], ranks=3)
    assert not outcome.errors
    return outcome.results[0]


@pytest.mark.parametrize("framework", ALWAYS)
def test_the_tables_have_every_option(launch, tmp_path, framework):
    rows = [it for table in (SAME, DRAWN, REFUSED) for it in table[framework]]
    known = {name for it in rows for name in (*it, it.get("callbacks")) if name}
    known.update(" ".join([ALWAYS[framework], *NOT_RUN[framework].values()]).split())
    lists = script("options_script", framework=framework, only_lists=True)
    assert run(launch, tmp_path / "job", lists, ranks=1).results == [known]


@pytest.mark.parametrize("framework, options", cases(SAME))
def test_it_does_the_same_and_a_kill_changes_nothing(launch, tmp_path, framework, options):
    ours = with_kills(launch, tmp_path, framework, options)
    trains = script("options_script", framework=framework, is_plain=True, **options)
    plain = run(launch, tmp_path / "plain", trains, restarts=0)
    del ours["weights"]
    assert ours == close(plain.results[0]), plain.errors


@pytest.mark.parametrize("framework, options", cases(DRAWN))
def test_a_kill_changes_nothing(launch, tmp_path, framework, options):
    with_kills(launch, tmp_path, framework, options)


@pytest.mark.parametrize("framework, options", cases(REFUSED))
def test_it_is_refused_before_training(launch, tmp_path, framework, options):
    trains = script("options_script", framework=framework, **options)
    outcome = run(launch, tmp_path / "job", trains, ranks=2, restarts=0)
    assert any(it.startswith("ConfigError") for it in outcome.errors), outcome.errors
    assert outcome.results == [None] * 2 and not {it for _, it in KILLS[framework]} & {
        *outcome.points
    }


def test_spike_detection_trains_where_nothing_would_load_its_state(launch, tmp_path):
    trains = script("options_script", framework="lightning", callbacks="SpikeDetection")
    outcome = run(launch, tmp_path / "job", trains, ranks=2, restarts=0, replacements=None)
    assert not outcome.errors and all(outcome.results)
