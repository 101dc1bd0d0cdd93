#: conda = ["python=3.12", "scikit-learn"]
#: cores = 2
cat >search.py <<'END'
from sklearn.datasets import make_classification
from sklearn.ensemble import RandomForestClassifier
from sklearn.model_selection import GridSearchCV

grid = {"max_depth": [4, 8, 12], "min_samples_leaf": [1, 5]}
search = GridSearchCV(RandomForestClassifier(random_state=1), grid, n_jobs=2)
search.fit(*make_classification(4000, 40, random_state=1))  # large enough to reach the workers as a mapped file
print(search.cv_results_["mean_test_score"].tolist(), search.best_estimator_.feature_importances_.tolist())
END
python search.py
