package main

import "github.com/rookline/lockcell/internal/companion"

func maybeRunCompanion() { companion.MaybeRun() }
