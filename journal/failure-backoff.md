# Backoffs replace blame

TODO
