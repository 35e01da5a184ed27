apiVersion: v2
name: tailfold
description: Deterministic WebAssembly folds over a replicated log
version: 0.5.0
appVersion: 0.5.0
