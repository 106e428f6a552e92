package main

import "github.com/rookline/lockcell/internal/server/companion"

func maybeRunCompanion() { companion.MaybeRun() }
