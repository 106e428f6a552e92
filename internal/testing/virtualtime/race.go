//go:build race

package virtualtime

const hasRaceDetector = true
