# 1100. Changed tests, and their second reader
