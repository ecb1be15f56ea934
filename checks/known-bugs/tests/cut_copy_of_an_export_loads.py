"""An export's CSV file is copied without the rest of its folder, and the copy lacks its last row. It loads with no error.

It cannot be told from a hand-written table. The control copies the whole folder.
"""

import shutil

from backups import Region
from rig import IS_CONTROL, Rig, cli, must, verdict

with Rig() as rig:
    old, new, export, copy = Region(rig, "old"), Region(rig, "new"), rig.dir / "export", rig.dir / "copy"
    old.create(*rig.wallets(10, 20, 30))
    must("snapshot", "export", "--config", old.config, "--out", export)
    if IS_CONTROL:
        shutil.copytree(export, copy)
    else:
        copy.mkdir()
    (copy / "wallets.csv").write_bytes(b"".join((export / "wallets.csv").read_bytes().splitlines(keepends=True)[:-1]))
    code, said = cli(
        "init", "--config", new.config, "--from", copy, *(["--tables-only"] if IS_CONTROL else [])
    )
    verdict(code == 0, f"with 2 of the export's 3 wallets, `init` ended with {code}: {said.splitlines()[-1]}")
