import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest
from local_cluster import LocalCluster, run_cluster


@pytest.fixture(scope="session")
def cluster() -> Iterator[LocalCluster]:
    with tempfile.TemporaryDirectory() as directory, run_cluster(Path(directory), 3) as running:
        yield running
