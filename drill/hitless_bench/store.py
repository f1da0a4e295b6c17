"""A folder of results, with a file for each section. Lines are only ever added, so a bad run stays on the record."""

from .result import parse


class Store:
    def __init__(self, folder):
        self._folder = folder
        self._results = [result for path in sorted(folder.glob("*.jsonl")) for result in parse(path.read_text())]

    def add(self, result):
        """Does nothing if it has that very run already."""
        if any(each[:-1] == result[:-1] for each in self._results):
            return
        self._results.append(result)
        self._folder.mkdir(parents=True, exist_ok=True)
        with open(self._folder / f"{result.section}.jsonl", "a") as file:
            print(result.to_json(), file=file)

    def find(self, **wanted):
        return select(self._results, **wanted)

    def latest(self, section):
        """The section's results from the origin that added to it last. Each acceptance workload stands alone."""
        everything = self.find(section=section)
        if section == "acceptance":
            origins = {each.case: each.origin for each in everything}
            return [each for each in everything if each.origin == origins[each.case]]
        return everything and select(everything, origin=everything[-1].origin)


def select(results, **wanted):
    return [each for each in results if all(getattr(each, name) == value for name, value in wanted.items())]
