package textfile

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// ParseDuration reads whole milliseconds, or a duration with a unit such as "1.5s".
func ParseDuration(text string, minimumMs, maximumMs int) (time.Duration, error) {
	if _, err := strconv.Atoi(text); err == nil {
		text += "ms"
	}
	duration, err := time.ParseDuration(strings.ToLower(text))
	if err != nil || duration < time.Duration(minimumMs)*time.Millisecond ||
		duration > time.Duration(maximumMs)*time.Millisecond {
		return 0, fmt.Errorf("expected between %d and %d milliseconds, as an integer or with a unit as in 2s",
			minimumMs, maximumMs)
	}
	return duration, nil
}
