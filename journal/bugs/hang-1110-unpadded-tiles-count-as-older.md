# Unpadded tile numbers counted as older files

**Found by** an independent review of the fixes of command models, run by a model. It was never released.

**Symptom.** The job of hang-902 was still refused with `restart_720.0` to `restart_720.11`.

**Cause.** Its first fix omitted the files with shorter names from a launch.

**Open as hang-902.** That fix is reverted, so the job is refused with any number of tiles. The README's row and the expected failure of hang-902 cover it.
