# The unit tests that ThreadSanitizer runs, in one executable, so that its preset compiles no others.
#
# It cannot see the reference count of an exception, which is in libstdc++. It therefore reports a race if a thread frees
# an exception that another has caught, as the I/O thread of a DataSetReader can. Select no test of such an error.
set(sources "")
set(patterns "")
macro(select_tests source)
  list(APPEND sources ${PROJECT_SOURCE_DIR}/tests/unit/${source}_test.cpp)
  list(APPEND patterns ${ARGN})
endmacro()

select_tests(protocol/engine/threaded_engine *Threaded*)
select_tests(storage/directory_identity DirectoryIdentity.*)
select_tests(storage/output_store OutputStoreTest.*)
select_tests(storage/replication Replication.*)
select_tests(storage/saved_output SavedOutput.*)

select_tests(input/cell_property CellProperty.RunsKeepTheirBytes*)
select_tests(input/fragment_store FragmentStore.*)
select_tests(input/leader_group LeaderGroupTest.EachGather* LeaderGroupTest.AService*)
select_tests(input/remote_read Faults/RemoteRead.* RemoteRead.FindsTheOnlyCopy* RemoteRead.CopiesThatAreDamaged*)
select_tests(stage/chunk_sender ChunkSender.*)

select_tests(replay/csv/file_list FileListTest.*)
select_tests(replay/csv/syntax SyntaxTest.ReadsEverySpelling*)
select_tests(replay/ingest/time_merge TimeMerge.ASplitOfOneFile*)
select_tests(replay/reconciliation/key_join KeyJoin.CancelsAndCorrects*)
select_tests(replay/reconciliation/stored_input StoredInput.CombinesAs* StoredInput.ItsBytesDoNotDependOnThreads*)

add_executable(thread_tests ${sources} ../unit/storage/model_file_system.cpp ../unit/storage/model_job.cpp)
target_link_libraries(thread_tests PRIVATE rankscan_replay_input process_harness rapidcheck GTest::gtest_main)
add_dependencies(thread_tests rankscan_agent_program)
list(JOIN patterns : filter)
gtest_discover_tests(thread_tests TEST_PREFIX threads. TEST_FILTER ${filter} DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                     PROPERTIES LABELS threads)
