#!/usr/bin/env python3
"""Trains the forest scorer's model on generated payments. Needs `pip install lightgbm numpy`.

Writes tables/model.bin, in the format that src/forest.rs describes, and scores.jsonl, which has
LightGBM's own scores for the example's tests.
"""

import json
import struct
from pathlib import Path
from typing import Any

import lightgbm
import numpy as np
from numpy.typing import NDArray

DIRECTORY = Path(__file__).parent
LEAF = 0xFFFFFFFF
NODE_BYTES = 16
TRAINING_COUNT = 200_000
TEST_COUNT = 100
TREE_COUNT = 80


def generate_payments(count: int, seed: int) -> tuple[NDArray[np.float32], NDArray[np.bool_]]:
    """Returns the features, in the order of `Features::to_vector`, and whether each is a fraud."""
    random = np.random.default_rng(seed)
    is_card_test = random.random(count) < 0.02
    is_cash_out = random.random(count) < 0.02
    minute_count = random.poisson(np.where(is_card_test, 4.0, 0.08))
    hour_count = minute_count + random.poisson(np.where(is_card_test, 2.0, 0.3))
    day_count = hour_count + random.poisson(0.8, count)
    counts = np.minimum([minute_count, hour_count, day_count], 16)
    has_changed_country = (hour_count > 0) & (
        random.random(count) < np.where(is_card_test | is_cash_out, 0.5, 0.01)
    )
    deviation = random.normal(np.where(is_cash_out, 3.0, np.where(is_card_test, -1.0, 0.0)))
    amount_euro_cents = np.exp(random.normal(7.8, 0.6, count) + 0.8 * deviation)
    columns = [*counts, has_changed_country, np.maximum(deviation, 0.0), amount_euro_cents]
    return np.column_stack(columns).astype(np.float32), is_card_test | is_cash_out


def round_down(threshold: float) -> float:
    """Returns the f32 with which `<=` gives the same result as with `threshold`, for every f32."""
    rounded = np.float32(threshold)
    is_above = float(rounded) > threshold
    return float(np.nextafter(rounded, np.float32(-np.inf)) if is_above else rounded)


def append_node(model: bytearray, node: dict[str, Any]) -> int:
    """Appends `node` and then its subtrees, and returns its offset."""
    offset = len(model)
    model += bytes(NODE_BYTES)
    if "leaf_value" in node:
        struct.pack_into("<Ifd", model, offset, LEAF, 0.0, node["leaf_value"])
        return offset
    if node["decision_type"] != "<=" or node["missing_type"] != "None":
        raise ValueError("the format has neither categorical splits nor missing values")
    children = [append_node(model, node[side]) for side in ("left_child", "right_child")]
    threshold = round_down(node["threshold"])
    struct.pack_into("<IfII", model, offset, node["split_feature"], threshold, *children)
    return offset


def encode_model(booster: lightgbm.Booster) -> bytes:
    trees = booster.dump_model()["tree_info"]
    # The padding keeps each node within one cache line.
    header_bytes = -(-(8 + 4 * len(trees)) // NODE_BYTES) * NODE_BYTES
    model = bytearray(header_bytes)
    roots = [append_node(model, tree["tree_structure"]) for tree in trees]
    struct.pack_into(f"<II{len(roots)}I", model, 0, booster.num_feature(), len(roots), *roots)
    return bytes(model)


def main() -> None:
    parameters = {"objective": "binary", "num_leaves": 12, "num_threads": 1, "verbose": -1}
    dataset = lightgbm.Dataset(*generate_payments(TRAINING_COUNT, seed=1))
    booster = lightgbm.train({**parameters, "deterministic": True}, dataset, TREE_COUNT)
    (DIRECTORY / "tables/model.bin").write_bytes(encode_model(booster))

    features, is_fraud = generate_payments(TRAINING_COUNT, seed=2)
    rows = np.concatenate([features[is_fraud == label][: TEST_COUNT // 2] for label in (0, 1)])
    lines = [
        json.dumps({"features": [float(str(value)) for value in row], "score": float(score)})
        for row, score in zip(rows, booster.predict(rows), strict=True)
    ]
    (DIRECTORY / "scores.jsonl").write_text("\n".join(lines) + "\n")


if __name__ == "__main__":
    main()
