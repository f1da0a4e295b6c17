# `make mutants` plants them. This only makes sure that each still fits the code.
add_test(NAME mutants.fit COMMAND ${HITLESS_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/plant.py --check)
