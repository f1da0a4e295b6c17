"""A run on separate machines: each plays its roles from a shared plan, and the records are judged together."""
